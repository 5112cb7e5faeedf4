mod accounts;
mod books;
mod cooperative;
mod replacement;
