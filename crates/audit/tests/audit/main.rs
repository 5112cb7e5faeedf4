mod allowances;
mod checks;
mod files;
mod fixture;
mod report;
