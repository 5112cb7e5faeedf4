mod allowance_plan;
mod books;
mod cooperative;
mod delivery;
mod imports;
mod random_histories;
mod recovery;
mod waiting_times;
