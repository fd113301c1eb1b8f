"""The dashboard in headless Chromium."""

from admin_api import AdminApi
from cluster import wait_until
from dashboard_browser import open_dashboard


def count_elements(browser, selector):
    return browser.execute_script("return document.querySelectorAll(arguments[0]).length", selector)


def wait_for_text(browser, selector, expected):
    script = "return document.querySelector(arguments[0])?.innerText ?? ''"
    wait_until(lambda: expected in browser.execute_script(script, selector),
               f"{selector} shows {expected!r}")


def test_dashboard_follows_a_server_failure_and_the_loss_of_its_replica(cluster):
    cluster.create_volume("disk")
    api = AdminApi(cluster)
    with open_dashboard(api, api.get_address()) as browser:
        wait_for_text(browser, "#safety", "Every volume has three copies")
        wait_for_text(browser, "#server-summary", "4 of 4 servers up, in 3 racks")
        assert count_elements(browser, "#racks .server.good") == 4

        cluster.kill(cluster.get_chain("disk")[0])
        wait_for_text(browser, "#safety", "1 volume with two reachable copies")
        wait_until(lambda: count_elements(browser, "#racks .server.critical") == 1,
                   "the server is marked")
        assert browser.get_log("browser") == []

        cluster.kill(cluster.get_status()["config"]["leader"])
        wait_for_text(browser, "#connection", "No status from this config replica")


def test_dashboard_draws_900_servers_and_keeps_their_text_as_text(cluster):
    api = AdminApi(cluster)
    markup = "<img src=x onerror=\"document.title='changed'\">"
    status = api.send("GET", "/v1/status?include_servers=true").parse_json()
    status["server_list"] = [
        {**status["server_list"][0], "id": f"storage-{index}", "rack": f"{markup}{index % 30}",
         "address": markup, "state": "unreachable" if index < 270 else "up"}
        for index in range(900)]
    status["problems"] = [{"volume": markup, "reason": markup, "command": markup}]
    with open_dashboard(api, api.get_address()) as browser:
        browser.execute_script("const status = arguments[0]; fetchStatus = async () => status",
                               status)
        wait_for_text(browser, "#server-summary", "630 of 900 servers up, in 30 racks")
        assert count_elements(browser, "#racks .server.critical") == 270
        wait_for_text(browser, "#racks", markup)
        wait_for_text(browser, "#problem-list", f"{markup}: {markup}{markup}")
        assert count_elements(browser, "img") == 0 and browser.title == "Catena"
