// Makes an mmap that the host injects return an address of the guest's choice.
//
// In the image, `call_site` is a syscall instruction. In this library's file it is a jump, which
// returns when the host discards the first page. The host's calls for the second page take that jump.
#include <fcntl.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <unistd.h>

#define PAGE 4096
#define HIDDEN __attribute__((visibility("hidden")))

extern HIDDEN char call_pages[], call_site[];
HIDDEN long call_madvise(void *address, long length, long advice);
HIDDEN long seek_fd, seek_offset;

_Static_assert(SYS_lseek == 8 && SYS_mmap == 9 && SYS_madvise == 28, "the assembly has these numbers");
__asm__(".text\n.balign 4096\n"
        "call_pages:\n"
        "call_madvise: mov $28, %eax\n"
        "call_site: jmp 1f; ret\n"
        "1: cmp $9, %eax; jne 2f\n"
        "   mov $8, %eax; mov seek_fd(%rip), %rdi; mov seek_offset(%rip), %rsi; xor %edx, %edx\n"
        "2: syscall; ret\n"
        ".balign 4096\n.skip 4096\n");

// The pages' protections differ, so that the host discards them one at a time.
__attribute__((constructor)) static void modify_pages(void) {
    mprotect(call_pages, PAGE, PROT_READ | PROT_WRITE | PROT_EXEC);
    mprotect(call_pages + PAGE, PAGE, PROT_READ | PROT_WRITE);
    memcpy(call_site, "\x0f\x05", 2);
    call_pages[PAGE] = 1;
}

// Returns whether an injected mmap has returned `address`.
int redirect_host_write(long address) {
    seek_fd = open("/tmp/offset", O_CREAT | O_RDWR, 0600);
    seek_offset = address;
    call_madvise(call_pages, 2 * PAGE, MADV_DONTNEED);
    return lseek(seek_fd, 0, SEEK_CUR) == address;
}
