mod analysis;
mod files;
mod known_issues;
mod limit;
mod nearby;
mod plans;
mod random_systems;
mod roads;
