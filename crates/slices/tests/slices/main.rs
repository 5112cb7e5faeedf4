mod analysis;
mod files;
mod limit;
mod plans;
mod random_systems;
