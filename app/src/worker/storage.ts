/** The wallet's files and the profile in IndexedDB. Each write to a file is one row, keyed by name and offset. */

import { type DBSchema, deleteDB, type IDBPDatabase, openDB } from "idb";
import { AppError } from "../errors";
import type { Bytes, Profile } from "../types";

export interface FileWrite {
  file: string;
  /** 0 replaces the file. Any other offset is its current size. */
  offset: number;
  bytes: Bytes;
}

interface Schema extends DBSchema {
  wallet: { key: [string, number]; value: FileWrite };
  /** The disposable relay cache. */
  cache: { key: [string, number]; value: FileWrite };
  profile: { key: "profile"; value: Profile };
  revision: { key: "revision"; value: string };
}

export interface Batch {
  wallet: FileWrite[];
  cache: FileWrite[];
  profile?: Profile;
  /** Deletes all stored files first. */
  replacesFiles?: boolean;
}

const DATABASE_NAME = "cowbridge";
const STORES = ["wallet", "cache", "profile", "revision"] as const;

function selectFile(file: string): IDBKeyRange {
  return IDBKeyRange.bound([file, 0], [file, Infinity]);
}

/** A failed request aborts its transaction, whose own error names the cause. */
function detachRequest(request: Promise<unknown>): void {
  request.catch(() => undefined);
}

function isQuotaError(error: unknown): boolean {
  return error instanceof DOMException && error.name === "QuotaExceededError";
}

async function openDatabase(): Promise<IDBPDatabase<Schema>> {
  const database: IDBPDatabase<Schema> = await openDB<Schema>(DATABASE_NAME, 1, {
    // Another connection is deleting or upgrading the database.
    blocking: () => database.close(),
    upgrade(created) {
      created.createObjectStore("wallet", { keyPath: ["file", "offset"] });
      created.createObjectStore("cache", { keyPath: ["file", "offset"] });
      created.createObjectStore("profile");
      created.createObjectStore("revision");
    },
  }).catch((error: unknown) => Promise.reject(new AppError("StorageFailed", error)));
  return database;
}

/**
 * Every commit is a compare-and-swap on a revision. A suspended window therefore cannot overwrite a newer wallet, as it
 * could after losing a lock.
 */
export class Storage {
  private constructor(
    private database: IDBPDatabase<Schema>,
    private revision: string | undefined,
  ) {}

  /** Reads everything but the cache. It writes nothing, so it works on a full disk. */
  static async open(): Promise<{ storage: Storage; files: FileWrite[]; profile: Profile }> {
    const database = await openDatabase();
    const transaction = database.transaction(STORES);
    const [files, profile, revision] = await Promise.all([
      transaction.objectStore("wallet").getAll(),
      transaction.objectStore("profile").get("profile"),
      transaction.objectStore("revision").get("revision"),
      transaction.done,
    ]);
    return { storage: new Storage(database, revision), files, profile: profile ?? {} };
  }

  static deleteDatabase(): Promise<void> {
    return deleteDB(DATABASE_NAME);
  }

  close(): void {
    this.database.close();
  }

  readCacheFile(file: string): Promise<FileWrite[]> {
    return this.runWithReconnect(async () => {
      const { store, done } = this.database.transaction("cache");
      const [chunks] = await Promise.all([store.getAll(selectFile(file)), done]);
      return chunks;
    });
  }

  clearCache(): Promise<void> {
    return this.runWithReconnect(() => this.database.clear("cache"));
  }

  /** Stores all of `batch` durably, or none of it. */
  commit(batch: Batch): Promise<void> {
    const nextRevision = crypto.randomUUID();
    return this.runWithReconnect(() => this.runWriteTransaction(batch, nextRevision));
  }

  /** A browser may close the connection at any time, so a failed `operation` is repeated once on a new one. */
  private async runWithReconnect<T>(operation: () => Promise<T>, isRetry = false): Promise<T> {
    try {
      return await operation();
    } catch (error) {
      if (error instanceof AppError) throw error;
      if (isQuotaError(error)) throw new AppError("StorageFull", error);
      if (isRetry) throw new AppError("StorageFailed", error);
      this.database.close();
      this.database = await openDatabase();
      return this.runWithReconnect(operation, true);
    }
  }

  private async runWriteTransaction(batch: Batch, nextRevision: string): Promise<void> {
    const transaction = this.database.transaction(STORES, "readwrite", { durability: "strict" });
    const writeBatch = async (): Promise<void> => {
      const storedRevision = await transaction.objectStore("revision").get("revision");
      // The first attempt was committed, although its connection failed.
      if (storedRevision === nextRevision) return;
      if (storedRevision !== this.revision) throw new AppError(storedRevision ? "OpenElsewhere" : "StorageCleared");
      try {
        for (const name of ["wallet", "cache"] as const) {
          if (batch.replacesFiles) detachRequest(transaction.objectStore(name).clear());
          for (const write of batch[name]) {
            if (write.offset === 0) detachRequest(transaction.objectStore(name).delete(selectFile(write.file)));
            detachRequest(transaction.objectStore(name).put(write));
          }
        }
        if (batch.profile) detachRequest(transaction.objectStore("profile").put(batch.profile, "profile"));
        detachRequest(transaction.objectStore("revision").put(nextRevision, "revision"));
      } catch (error) {
        // Otherwise the requests before the exception would be committed.
        transaction.abort();
        throw error;
      }
    };
    await Promise.all([writeBatch(), transaction.done]).catch((error: Error) =>
      Promise.reject(transaction.error ?? error),
    );
    this.revision = nextRevision;
  }
}
