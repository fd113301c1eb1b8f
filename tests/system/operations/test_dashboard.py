"""The dashboard in headless Chromium."""

import json

import pytest

from admin_api import AdminApi
from cluster import CATENA, MIB, run_program, wait_until
from dashboard_browser import enter_token, open_dashboard
from guest_load import run_writer

pytestmark = pytest.mark.host_environment


def count_elements(browser, selector):
    return browser.execute_script("return document.querySelectorAll(arguments[0]).length", selector)


def wait_for_text(browser, selector, expected):
    script = "return document.querySelector(arguments[0])?.innerText ?? ''"
    wait_until(lambda: expected in browser.execute_script(script, selector),
               f"{selector} shows {expected!r}")


def select_unhealthy_volumes(browser):
    """A click can miss the checkbox, which moves when a problem appears."""
    browser.find_element("id", "unhealthy").send_keys(" ")


def get_text(browser, selector):
    return browser.execute_script(
        "return [...document.querySelectorAll(arguments[0])].map((e) => e.textContent).join()",
        selector)


def test_dashboard_refuses_a_wrong_token_with_a_message(cluster):
    api = AdminApi(cluster)
    with open_dashboard(api.get_address(is_leader=False), "wrong") as browser:
        wait_for_text(browser, "#login-error", "did not accept this token")
        enter_token(browser, api.token)
        wait_for_text(browser, "#safety", "OK")
        browser.refresh()
        wait_for_text(browser, "#safety", "OK")
        browser.get(f"https://operator:{api.token}@{api.get_address()}/")
        wait_for_text(browser, "#safety", "OK")


def test_dashboard_drops_its_verdict_with_the_leader_and_follows_the_next(cluster):
    api = AdminApi(cluster)
    wait_until(lambda: cluster.get_status()["config"]["replicas"], "the replicas are polled")
    leader = cluster.get_status()["config"]["leader"]
    others = [node for node in cluster.get_node_ids("config") if node != leader]
    with open_dashboard(api.get_address(), api.token) as browser:
        wait_for_text(browser, "#safety", "OK")
        cluster.pause(*others)
        cluster.kill(leader)
        wait_for_text(browser, "#safety", "UNKNOWN")
        assert count_elements(browser, "#safety.good") == 0
        assert get_text(browser, "#connection a").split(",") == others

        cluster.resume(*others)
        wait_for_text(browser, "#problem-list", f"{leader} is unreachable")
        wait_for_text(browser, "#leader", cluster.get_status()["config"]["leader"])


def test_dashboard_keeps_the_cause_that_the_command_prints_without_an_etcd_quorum(cluster):
    api = AdminApi(cluster)
    with open_dashboard(api.get_address(), api.token) as browser:
        wait_for_text(browser, "#safety", "OK")
        cluster.kill("etcd-1", "etcd-2")

        def has_printed_causes():
            output = run_program(CATENA, "status", "--json", env=cluster.environment, check=False)
            causes = [problem["reason"] for problem in json.loads(output.stdout or "{}").get(
                "problems", []) if problem["kind"] == "config_replica"]
            return causes and all(cause in get_text(browser, "#connection") for cause in causes)

        wait_until(has_printed_causes, "the dashboard names the etcd members")


def test_dashboard_lists_a_volume_whose_io_fails_as_not_healthy(cluster, work_directory):
    for name in ("failing", "working"):
        cluster.create_volume(name)
    for name, *options in (("tenant", "--tenant", "default"),
                           ("monitor", "--all-tenants", "--read-only")):
        cluster.run("token", "create", name, "--dir", work_directory / name, *options)
    with cluster.connect("failing") as handle, open_dashboard(
            AdminApi(cluster).get_address(),
            (work_directory / "tenant/api.token").read_text().strip()) as browser:
        wait_for_text(browser, "#login-error", "needs a token for all tenants")
        enter_token(browser, (work_directory / "monitor/api.token").read_text().strip())
        wait_for_text(browser, "#volume-rows", "working")
        handle.pwrite(bytes(4096), 0)
        wait_until(lambda: (volume := cluster.run_json("volume", "show", "failing"))["owner"]
                   and volume["attached_gateways"], "the chain and the gateway report the client")
        cluster.pause("gateway-1")
        select_unhealthy_volumes(browser)
        wait_until(lambda: "I/O waits or fails" in (text := get_text(browser, "#volume-rows"))
                   and "working" not in text, "only the failing volume is listed")
        cluster.resume("gateway-1")


def test_dashboard_shows_the_unavailable_volume_first_with_a_selectable_cause(make_cluster):
    cluster = make_cluster(servers=6, settings={"recovery.rebalance": "false"})
    cluster.create_volume("a", "1M", "--count", 40)
    cluster.create_volume("z", "1M")
    servers = set(cluster.get_chain("z"))
    servers.add(min(set(cluster.get_node_ids("storage")) - servers))
    for volume in cluster.run_json("volume", "list"):
        if volume["name"] != "z" and {member["server"] for member in volume["chain"]} <= servers:
            cluster.run("volume", "delete", volume["name"])
    cluster.kill(*servers)
    api = AdminApi(cluster)
    with open_dashboard(api.get_address(), api.token) as browser:
        browser.set_window_size(1280, 1000)
        wait_for_text(browser, "#volume-note", "The first 15")
        select_unhealthy_volumes(browser)
        wait_for_text(browser, "#volume-note", "The first 15 that match; 1 unavailable and")
        wait_until(lambda: get_text(browser, "#volume-rows tr:first-child td:first-child") == "z",
                   "the unavailable volume is first")
        assert browser.execute_script(
            "const section = document.querySelector('#volume-rows').closest('section');"
            "return section.scrollWidth <= section.clientWidth")

        selected_text = browser.execute_script(
            "getSelection().selectAllChildren(document.querySelector('.explanation'));"
            "return getSelection().toString()")
        cluster.start(*servers)
        wait_for_text(browser, "#volume-note", "0 unavailable")
        assert browser.execute_script("return getSelection().toString()") == selected_text != ""


LIST_BROKEN_WORDS_SCRIPT = r"""
    const words = [];
    const walker = document.createTreeWalker(document.querySelector('#volume-rows'),
                                             NodeFilter.SHOW_TEXT);
    while (walker.nextNode()) {
      for (const match of walker.currentNode.data.matchAll(/\w+/g)) {
        const range = new Range();
        range.setStart(walker.currentNode, match.index);
        range.setEnd(walker.currentNode, match.index + match[0].length);
        if (range.getClientRects().length > 1) {
          words.push(match[0]);
        }
      }
    }
    return words;"""


def test_volume_list_breaks_only_words_that_exceed_a_column_at_1280_pixels(cluster):
    long_name = "n" * 128
    for name in ("database", long_name):
        cluster.create_volume(name)
    cluster.run("snapshot", "create", "database@nightly")
    cluster.run("volume", "clone", "database@nightly", "staging")
    api = AdminApi(cluster)
    with cluster.connect("database") as handle, open_dashboard(api.get_address(),
                                                               api.token) as browser:
        browser.set_window_size(1280, 1000)
        handle.pwrite(bytes(4096), 0)
        cluster.kill(cluster.get_chain("database")[0])
        wait_for_text(browser, "#volume-rows", "is unreachable")
        wait_for_text(browser, "#volume-rows", "gateway-1")
        assert browser.execute_script(LIST_BROKEN_WORDS_SCRIPT) == [long_name]
        assert browser.execute_script(
            "const section = document.querySelector('#volume-rows').closest('section');"
            "return section.scrollWidth <= section.clientWidth")


def test_dashboard_shows_guests_and_explains_each_volume(cluster):
    cluster.create_volume("limited", "1G", "--iops-limit", 50)
    cluster.create_volume("idle", "1M", "--count", 20)
    cluster.run("snapshot", "create", "idle0@base")
    cluster.run("volume", "clone", "idle0@base", "copy")
    api = AdminApi(cluster)
    cluster.create_volume("steady")
    with run_writer(cluster, "limited"), run_writer(cluster, "steady", 1, "4k", "--rate_iops=20"), \
            open_dashboard(api.get_address(), api.token) as browser:
        wait_for_text(browser, "#top-rows", "limited")
        wait_for_text(browser, "#latency", "write p99")
        wait_until(lambda: "L" in browser.execute_script(
            "return document.querySelector('#latency-chart path.warning').getAttribute('d')"),
            "a line is drawn")
        assert " ms" in get_text(browser, "#latency-chart .value")
        assert get_text(browser, "#latency-chart .time").startswith("now")
        assert get_text(browser, "#racks .server") == "1,4,2,3"

        wait_for_text(browser, "#volume-note", "The first 15")
        wait_for_text(browser, "#volume-rows", "clone of idle0@base")
        wait_for_text(browser, "#volume-rows", "1, with 0")
        browser.find_element("id", "search").send_keys("IMit")
        wait_for_text(browser, "#volume-rows", "for its limit of 50 IOPS")
        assert count_elements(browser, "#volume-rows tr") == 1


def test_dashboard_follows_a_server_failure_and_its_copy(cluster):
    cluster.create_volume("disk")
    with cluster.connect("disk") as handle:
        handle.pwrite(b"x" * 8 * MIB, 0)
    cluster.run("recovery", "set", "recovery.server_bandwidth", "128K")
    api, server = AdminApi(cluster), cluster.get_chain("disk")[0]
    with open_dashboard(api.get_address(), api.token) as browser:
        wait_for_text(browser, "#safety", "every volume has three copies")
        wait_for_text(browser, "#server-summary", "4 of 4 servers up, in 3 racks")
        assert count_elements(browser, "#racks .server.good") == 4
        browser.get_log("browser")  # The login page has the status 401.

        cluster.kill(server)
        wait_for_text(browser, "#safety", f"{server} has been unreachable")
        wait_for_text(browser, "#problem-list",
                      f"{server}: {cluster.directory}/data/{server}/store on")
        wait_for_text(browser, "#data", "1 volume with two reachable copies")
        wait_for_text(browser, "#recovery", "waiting for 1 unreachable server")
        assert get_text(browser, "#racks .server.critical") == server.removeprefix("storage-")

        cluster.run("server", "remove", server)
        # The zone's budget is thousands of times the rate.
        wait_until(lambda: browser.execute_script(
            "return document.querySelector('#copy-chart path').getBBox().height") > 40,
            "the copy rate fills its chart")
        wait_for_text(browser, "#copy-detail", "of which storage-")
        assert browser.get_log("browser") == []


def test_dashboard_draws_900_servers_and_keeps_their_text_as_text(cluster):
    api = AdminApi(cluster)
    markup = "<img src=x onerror=\"document.title='changed'\">"
    status = api.send("GET", "/v1/status?include_servers=true&history_seconds=9").parse_json()
    status["server_list"] = [
        {**status["server_list"][0], "id": f"storage-{index}", "rack": f"{markup}{index % 30}",
         "address": markup, "state": "unreachable" if index < 270 else "up"}
        for index in range(900)]
    status["problems"] = [{"volumes": [markup], "volume_count": 1, "severity": "warning",
                           **dict.fromkeys(["reason", "action", "command", "warning"], markup)}]
    status["summary"] = dict.fromkeys(status["summary"], markup)
    with open_dashboard(api.get_address(), api.token) as browser:
        browser.execute_script("const status = arguments[0]; fetchStatus = async () => status",
                               status)
        wait_for_text(browser, "#server-summary", "630 of 900 servers up, in 30 racks")
        assert count_elements(browser, "#racks .server.critical") == 270
        wait_for_text(browser, "#racks", markup)
        wait_for_text(browser, "#problem-list", f"Can lose data: {markup}")
        assert count_elements(browser, "img") == 0 and browser.title == "Catena"
