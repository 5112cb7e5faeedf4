// A QEMU plugin that keeps the number of executed guest instructions in the file that INSTRUCTION_COUNTER names.

#include <fcntl.h>
#include <stddef.h>
#include <stdint.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <unistd.h>

// Debian does not ship qemu-plugin.h. These are the declarations of API version 1, as in QEMU 7.2.
struct qemu_plugin_tb;
size_t qemu_plugin_tb_n_insns(const struct qemu_plugin_tb *block);
void qemu_plugin_register_vcpu_tb_trans_cb(uint64_t id, void (*callback)(uint64_t, struct qemu_plugin_tb *));
void qemu_plugin_register_vcpu_tb_exec_cb(struct qemu_plugin_tb *block, void (*callback)(unsigned, void *), int flags,
                                          void *data);

int qemu_plugin_version = 1;
static uint64_t *counter;

static void count_block(unsigned cpu_index, void *instruction_count) {
    __atomic_fetch_add(counter, (uintptr_t)instruction_count, __ATOMIC_RELAXED);
}

static void instrument_block(uint64_t id, struct qemu_plugin_tb *block) {
    qemu_plugin_register_vcpu_tb_exec_cb(block, count_block, 0, (void *)qemu_plugin_tb_n_insns(block));
}

int qemu_plugin_install(uint64_t id, const void *information, int argument_count, char **arguments) {
    int file = open(getenv("INSTRUCTION_COUNTER"), O_RDWR | O_CREAT, 0600);
    if (file < 0 || ftruncate(file, sizeof *counter) != 0) return -1;
    counter = mmap(NULL, sizeof *counter, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0);
    qemu_plugin_register_vcpu_tb_trans_cb(id, instrument_block);
    return counter == MAP_FAILED ? -1 : 0;
}
