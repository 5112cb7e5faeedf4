mod files;
mod generate;
mod import;
mod roads;
