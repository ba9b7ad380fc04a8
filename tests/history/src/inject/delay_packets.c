// Returns each packet of the TUN device argv[1] to the kernel after argv[2] microseconds. Not every
// kernel has netem.

#define _GNU_SOURCE
#include <err.h>
#include <fcntl.h>
#include <linux/if_tun.h>
#include <net/if.h>
#include <poll.h>
#include <stdlib.h>
#include <string.h>
#include <sys/ioctl.h>
#include <time.h>
#include <unistd.h>

#define QUEUE_CAPACITY 32768
#define MTU 1500

static struct packet {
    long delivery_time_us;
    ssize_t length;
    char bytes[MTU];
} queue[QUEUE_CAPACITY];

static long get_time_us(void) {
    struct timespec now;
    clock_gettime(CLOCK_MONOTONIC, &now);
    return now.tv_sec * 1000000 + now.tv_nsec / 1000;
}

int main(int argc, char **argv) {
    if (argc != 3) errx(2, "expected DEVICE DELAY_US");
    struct ifreq request = {.ifr_flags = IFF_TUN | IFF_NO_PI};
    strncpy(request.ifr_name, argv[1], IFNAMSIZ - 1);
    int device = open("/dev/net/tun", O_RDWR | O_NONBLOCK);
    if (device < 0 || ioctl(device, TUNSETIFF, &request) < 0) err(1, "cannot create a TUN device");
    if (daemon(0, 0) < 0) err(1, "cannot detach");
    long delay_us = atol(argv[2]);
    for (unsigned long read_count = 0, write_count = 0;;) {
        struct packet *oldest = &queue[write_count % QUEUE_CAPACITY];
        long wait_us = write_count < read_count ? oldest->delivery_time_us - get_time_us() : 1000000;
        if (wait_us <= 0) {
            if (write(device, oldest->bytes, oldest->length) < 0) warn("dropped a packet");
            write_count++;
            continue;
        }
        struct packet *newest = &queue[read_count % QUEUE_CAPACITY];
        int has_space = read_count - write_count < QUEUE_CAPACITY;
        if (has_space && (newest->length = read(device, newest->bytes, MTU)) > 0) {
            newest->delivery_time_us = get_time_us() + delay_us;
            read_count++;
            continue;
        }
        struct timespec timeout = {wait_us / 1000000, wait_us % 1000000 * 1000};
        ppoll(&(struct pollfd){.fd = device, .events = POLLIN}, has_space, &timeout, NULL);
    }
}
