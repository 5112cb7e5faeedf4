//! The clocks of the measured charger. Under `scripts/count-arm-instructions`, both count one nanosecond per instruction.

use std::env;
use std::fs::File;
use std::os::unix::fs::FileExt;
use std::sync::LazyLock;
use std::time::{Duration, Instant};

use cpu_time::ProcessTime;

fn read_instruction_count() -> Option<Duration> {
    static COUNTER: LazyLock<Option<File>> = LazyLock::new(|| {
        env::var_os("INSTRUCTION_COUNTER").map(|path| File::open(path).expect("the emulator has created the counter"))
    });
    let mut bytes = [0; size_of::<u64>()];
    COUNTER.as_ref()?.read_exact_at(&mut bytes, 0).expect("the counter has 8 bytes");
    Some(Duration::from_nanos(u64::from_le_bytes(bytes)))
}

pub fn read_cpu_time() -> Duration {
    read_instruction_count().unwrap_or_else(|| ProcessTime::now().as_duration())
}

pub fn read_wall_time() -> Duration {
    static START: LazyLock<Instant> = LazyLock::new(Instant::now);
    read_instruction_count().unwrap_or_else(|| START.elapsed())
}
