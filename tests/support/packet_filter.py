"""Packet filters between the nodes of a local cluster, in the test's own network namespace."""
import subprocess


def add_filter_rules(*rules):
    """Adds nftables rules for incoming packets."""
    script = ["table ip faults {", "chain input {", "type filter hook input priority 0;", *rules,
              "}", "}", ""]
    subprocess.run(["nft", "-f", "-"], input="\n".join(script), text=True, check=True)


def set_filter_rules(*rules):
    subprocess.run(["nft", "flush", "ruleset"], check=True)
    add_filter_rules(*rules)


def list_hosts(cluster, *id_prefixes):
    nodes = cluster.run_json("dev", "ps", "--dir", cluster.directory)
    return sorted({node["host"] for node in nodes if node["id"].startswith(id_prefixes)})


def start_partition(first_hosts, second_hosts):
    """Drops all packets between `first_hosts` and `second_hosts`."""
    first_set, second_set = ("{" + ",".join(hosts) + "}" for hosts in (first_hosts, second_hosts))
    add_filter_rules(f"ip saddr {first_set} ip daddr {second_set} drop",
                     f"ip saddr {second_set} ip daddr {first_set} drop")


def end_partition():
    set_filter_rules()
