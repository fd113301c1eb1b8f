"""What the tests of NVMe/TCP exports share."""
import raw_nvme

DEVICE = "/dev/nvme0n1"


def try_write(controller, data, offset=0):
    """Returns "ok", or a description of the failure."""
    try:
        controller.write(data, offset)
    except (raw_nvme.NvmeError, OSError) as error:
        return str(error)
    return "ok"
