"""A volume below its share, beside which the credits of heavy volumes are enforced."""
import contextlib
import threading


@contextlib.contextmanager
def run_light_reader(client):
    """Reads one block ten times a second."""
    stop_event = threading.Event()

    def read_blocks():
        while not stop_event.wait(0.1):
            client.read_data(0)

    thread = threading.Thread(target=read_blocks)
    thread.start()
    try:
        yield
    finally:
        stop_event.set()
        thread.join()
