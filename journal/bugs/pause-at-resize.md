# A domain paused at `volume resize --reconnect`

**Found by** the first run of `test_libvirt.py`.

**How it showed.** The firmware read the disk during the resize, and the domain paused.

**Cause.** The command closes the connection on purpose. libvirt before 9.2 ignores `<reconnect>` in a `<disk>` element, so QEMU has no reconnect
delay and fails the request, and the error policy pauses the domain. With the delay, no request failed in 20 resizes under I/O.

**No fix in Catena.** NBD cannot announce a size on an open connection. `qemu-args --libvirt` prints a `<qemu:commandline>` element for those versions.

**Test.** `test_resize_with_reconnect.py` shows both cases.
