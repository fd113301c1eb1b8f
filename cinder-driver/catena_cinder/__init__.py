"""The OpenStack Cinder driver for Catena. See docs/openstack.md."""
