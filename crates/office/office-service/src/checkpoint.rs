//! A cache of the final ledger's state, so that a start replays only the entries since.

use cowbridge_office::Checkpoints;
use cowbridge_protocol::Hash;
use cowbridge_runtime::{FileFormat, PortableFile};
use serde::{Deserialize, Serialize};

use crate::{Bookkeeper, Context, OfficeDirectory};

const CHECKPOINT_FILE: &str = "checkpoint";
const RELEASE: &str = env!("CARGO_PKG_VERSION");

#[derive(Deserialize, Serialize)]
struct BooksCheckpointFile {
    network: Hash,
    /// Another release replays the ledger, so the contents need no migration.
    release: String,
    #[serde(with = "serde_bytes")]
    books: Vec<u8>,
}

impl PortableFile for BooksCheckpointFile {
    const KIND: &'static str = "checkpoint";
    const VERSION: u16 = 1;
}

/// A file that is missing, damaged or foreign costs only time.
pub(crate) fn load_checkpoint(directory: &OfficeDirectory, books: &mut Bookkeeper) -> anyhow::Result<()> {
    match BooksCheckpointFile::read(&directory.path.join(CHECKPOINT_FILE)) {
        Ok(file) if file.release == RELEASE && file.network == books.office.get_node().get_identity().network => {
            Ok(books.load_checkpoint(&file.books)?)
        }
        _ => Ok(()),
    }
}

pub(crate) fn write_due_checkpoint(context: &mut Context) -> anyhow::Result<()> {
    if let Some(books) = Checkpoints::new(&mut context.books.office).encode_due_checkpoint() {
        let network = context.books.office.get_node().get_identity().network;
        let (file, path) = (
            BooksCheckpointFile { network, release: RELEASE.into(), books },
            context.directory.path.join(CHECKPOINT_FILE),
        );
        context.books.office.run_with_concurrent_reads(move || file.write(&path))?;
    }
    Ok(())
}
