"""Real Cinder services on a cluster."""
import pytest

from cinder_support import Cloud
from debian_packages import get_package_root
from harness import convert_setup_errors


# A test has no network, so the packages are downloaded before its namespaces exist.
@pytest.fixture(scope="session")
def cinder_packages():
    get_package_root("python3-cinder", "python3-pip", "python3-wheel")


@pytest.fixture
def cloud(request, cinder_packages, start_cluster, work_directory):
    """The test's module may have further CLUSTER_SETTINGS."""
    cluster = start_cluster(capacity="2G", settings=[
        "storage.sparse_file=true", *getattr(request.module, "CLUSTER_SETTINGS", [])])
    with convert_setup_errors():
        cloud = Cloud(work_directory / "cinder", cluster)
    try:
        with convert_setup_errors():
            cloud.wait_until_ready()
        yield cloud
    finally:
        cloud.process.kill()
        cloud.process.wait()
