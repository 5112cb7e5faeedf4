mod hostile_bytes;
