mod abandoned_logs;
mod allowances;
mod certification;
mod checks;
mod files;
mod fixture;
mod per_log;
mod report;
