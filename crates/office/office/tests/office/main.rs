mod accounts;
mod allowances;
mod books;
mod cooperative;
mod recovery;
mod replacement;
