"""Stalled and rate-limited volumes leave the gateway's memory to the other volumes."""
import os
import time

import nbd
import pytest

import test_saturated_link
from harness import CONFIG_NODES, HELD_REQUEST_TIMEOUT, require_condition
from packet_filter import list_hosts


def create_volumes(cluster):
    """Returns two volumes with the same servers, one that uses none of them, and the servers."""
    cluster.run_command("volume", "create", "v", "--size", "64M", "--count", 40)
    chains = {f"v{index}": frozenset(cluster.get_chain(f"v{index}")) for index in range(40)}
    for name, chain in chains.items():
        same = [other for other in chains if chains[other] == chain]
        disjoint = [other for other in chains if not chains[other] & chain]
        if len(same) >= 2 and disjoint:
            return same[:2], disjoint[0], chain
    require_condition(False, f"no suitable volumes: chains={chains}")


@pytest.mark.parametrize("stalled_count", [2, 1], ids=["trigger", "control"])
def test_untouched_volume_answers_large_read(start_cluster, stalled_count):
    """With the default of 4 threads, the same happens to volumes whose names share a thread."""
    cluster = start_cluster(server_count=6, settings=["gateway.thread_count=1"])
    stalled_volumes, untouched_volume, servers = create_volumes(cluster)
    stalled_vms = [cluster.start_vm(volume) for volume in stalled_volumes[:stalled_count]]
    untouched_vm = cluster.start_vm(untouched_volume)
    untouched_vm.write_block("A")
    cluster.kill(*servers)
    for machine in stalled_vms:
        machine.send_command("read 0 32M")
    time.sleep(2)
    untouched_vm.write_block("B")
    untouched_vm.send_command("read 0 4M")
    is_answered = untouched_vm.wait_for_prompt(2 * HELD_REQUEST_TIMEOUT)
    print(cluster.explain_volume(untouched_volume))
    assert is_answered, "the read of the untouched volume has no reply after 20 s"


@pytest.mark.parametrize("other_tenant, tenants", [("a", "a"), ("c", "ab")])
def test_limited_volumes_do_not_delay_another(start_cluster, other_tenant, tenants):
    cluster = start_cluster(settings=["gateway.thread_count=1"])
    for tenant in "abc":
        cluster.run_command("tenant", "create", tenant)
    cluster.run_command("volume", "create", "other", "--size", "1G", "--tenant", other_tenant)
    limited_vms = []
    for name in [tenant + index for tenant in tenants for index in "12"]:
        cluster.run_command("volume", "create", name, "--size", "1G", "--tenant", name[0],
                            "--bandwidth-limit", "1M")
        limited_vms.append(cluster.start_vm(name))
    other_vm = cluster.start_vm("other")
    start_time = time.monotonic()
    for machine in limited_vms:
        machine.send_command("read 0 32M")
    time.sleep(2)
    other_vm.send_command("read 0 4M")
    assert other_vm.wait_for_prompt(HELD_REQUEST_TIMEOUT)
    for machine in limited_vms:
        assert machine.wait_for_prompt(45) and "read 33554432/" in machine.output
        assert time.monotonic() - start_time > 31


def stall_admitted_writes(start_cluster):
    """Returns the cluster, an untouched volume and its VM."""
    cluster = start_cluster(server_count=6, settings=["gateway.thread_count=1"])
    stalled_volumes, untouched_volume, servers = create_volumes(cluster)
    clients = [cluster.connect_client(volume) for volume in stalled_volumes]
    untouched_vm = cluster.start_vm(untouched_volume)
    cookies = [client.start_write(bytes(32 << 20), 0) for client in clients]
    time.sleep(2)  # libnbd sends the rest of a payload only while it is polled.
    cluster.kill(*servers)
    for client, cookie in zip(clients, cookies):
        require_condition(not client.wait_for_reply(cookie, 2), "the write did not stall")
    return cluster, untouched_volume, untouched_vm


def test_writes_that_began_before_the_stall_do_not_delay_another_volume(start_cluster):
    untouched_vm = stall_admitted_writes(start_cluster)[2]
    untouched_vm.send_command("read 0 4M")
    assert untouched_vm.wait_for_prompt(2 * HELD_REQUEST_TIMEOUT)


def test_large_requests_beside_stalled_writes_transfer_the_right_bytes(start_cluster):
    cluster, volume, _ = stall_admitted_writes(start_cluster)
    handles = []
    for is_structured, flags in [(True, 0), (True, nbd.CMD_FLAG_DF), (False, 0)]:
        handles.append(handle := nbd.NBD())
        handle.set_request_structured_replies(is_structured)
        handle.connect_uri(cluster.get_nbd_uri(volume))
        contents = {512: os.urandom(32 << 20), 40 << 20: os.urandom((5 << 20) + 1536)}
        buffers = {offset: nbd.Buffer(len(data)) for offset, data in contents.items()}
        wait_for_replies(handle, [
            handle.aio_pwrite(nbd.Buffer.from_bytearray(bytearray(data)), offset)
            for offset, data in contents.items()])
        wait_for_replies(handle, [
            handle.aio_pread_structured(buffer, offset, lambda *_: 0, flags=flags)
            for offset, buffer in buffers.items()])
        assert all(buffers[offset].to_bytearray() == data for offset, data in contents.items())
    with pytest.raises(nbd.Error, match="not permitted"):
        cluster.run_command("volume", "attach", volume, "gateway-2")
        handles[0].pwrite(bytes(8 << 20), 512)
    assert handles[0].pread(8 << 20, 512) == contents[512][:8 << 20]
    assert cluster.get_metric("gateway-1", "gateway_request_memory_bytes") < 68 << 20


def wait_for_replies(handle, cookies):
    deadline = time.monotonic() + 60
    for cookie in cookies:
        while not handle.aio_command_completed(cookie):
            assert time.monotonic() < deadline, "a request has no reply after 60 s"
            handle.poll(100)


def test_two_connections_write_beside_stalled_writes(start_cluster):
    """The reply to each small write is held until the other connection's large write has run."""
    cluster, volume, _ = stall_admitted_writes(start_cluster)
    handles = [nbd.NBD(), nbd.NBD()]
    for handle in handles:
        handle.connect_uri(cluster.get_nbd_uri(volume))
        handle.pwrite(bytes(4096), 0)
    for round_index in range(20):
        cluster.pause("gateway-1")  # Both backlogs then precede the first reply.
        for index, handle in enumerate(handles):
            for offset, length in ((0, 4096), (1 << 20, 4 << 20)):
                handle.aio_pwrite(nbd.Buffer.from_bytearray(bytearray(b"A" * length)),
                                  offset + (index << 23))
        cluster.resume("gateway-1")
        wait_until_answered(handles, round_index)


@pytest.mark.parametrize("is_structured", [True, False], ids=["structured", "simple"])
def test_two_connections_read_between_writes_beside_stalled_writes(start_cluster, is_structured):
    """Each connection holds a reply for the write behind the other connection's read."""
    cluster, volume, _ = stall_admitted_writes(start_cluster)
    handles = [nbd.NBD(), nbd.NBD()]
    data = os.urandom(4 << 20)
    for index, handle in enumerate(handles):
        handle.set_request_structured_replies(is_structured)
        handle.connect_uri(cluster.get_nbd_uri(volume))
        handle.pwrite(data, (index + 1) << 23)
    block = nbd.Buffer.from_bytearray(bytearray(b"A" * 4096))
    for round_index in range(20):
        buffers = [nbd.Buffer(len(data)) for _ in handles]
        cluster.pause("gateway-1")
        for index, handle in enumerate(handles):
            handle.aio_pwrite(block, index << 12)
            handle.aio_pread(buffers[index], (index + 1) << 23)
            handle.aio_pwrite(block, (index + 2) << 12)
        cluster.resume("gateway-1")
        wait_until_answered(handles, round_index)
        assert all(buffer.to_bytearray() == data for buffer in buffers)


def test_block_status_is_answered_beside_many_stalled_volumes(start_cluster):
    """Their reads also exhaust the share pool, which then has no space for a full reply."""
    cluster = start_cluster(server_count=6, settings=["gateway.thread_count=1"])
    stalled_volumes, volume, servers = create_volumes(cluster)
    cluster.run_command("volume", "resize", volume, "--size", "128M")
    handle = nbd.NBD()
    handle.add_meta_context(nbd.CONTEXT_BASE_ALLOCATION)
    handle.connect_uri(cluster.get_nbd_uri(volume))
    handle.pwrite(b"A" * 4096, 0)
    clients = {f"v{index}": cluster.connect_client(f"v{index}") for index in range(40)}
    for name in stalled_volumes:
        clients[name].start_write(bytes(32 << 20), 0)
    time.sleep(2)  # libnbd sends the rest of a payload only while it is polled.
    cluster.kill(*CONFIG_NODES, *servers)
    for name, client in clients.items():
        if name in stalled_volumes:
            client.wait_for_reply(client.start_write(bytes(512), 0), 2)
        else:
            for _ in range(64):
                client.handle.aio_pread(nbd.Buffer(64 << 10), 0)
    time.sleep(1)
    extents = []
    handle.aio_block_status(128 << 20, 0, lambda _, __, entries, ___: extents.extend(entries))
    wait_until_answered([handle], 0)
    assert extents[:2] == [4096, 0]


def wait_until_answered(handles, round_index):
    deadline = time.monotonic() + 20
    while any(handle.aio_in_flight() for handle in handles):
        assert time.monotonic() < deadline, f"no reply within 20 s in {round_index=}"
        for handle in handles:
            handle.poll(1)


def test_slow_volumes_do_not_delay_a_large_read(start_cluster):
    cluster = start_cluster(server_count=6, capacity="256M", settings=["gateway.thread_count=1"])
    slow_volumes, volume, servers = create_volumes(cluster)
    machine, *slow_vms = map(cluster.start_vm, [volume, *slow_volumes])
    for writer in (machine, *slow_vms):
        writer.write_block("A")
    # The two writes take 27 s.
    test_saturated_link.limit_bandwidth(list_hosts(cluster, "gateway-1"),
                                        list_hosts(cluster, *servers), 2_500_000)
    for slow_vm in slow_vms:
        slow_vm.send_command("write -P 7 0 32M")
    time.sleep(2)
    machine.send_command("read 0 4M")
    assert machine.wait_for_prompt(8)
