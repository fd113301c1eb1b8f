"""Opens the dashboard of a local cluster, or another page, in headless Chromium."""

import contextlib
import os
import shutil
from collections.abc import Iterator
from typing import Any

from selenium import webdriver
from selenium.webdriver.chrome.service import Service


def enter_token(browser: Any, token: str) -> None:
    field = browser.find_element("id", "token")
    field.clear()
    field.send_keys(token + "\n")


@contextlib.contextmanager
def open_page(url: str) -> Iterator[Any]:
    """Yields a WebDriver that shows `url`."""
    options = webdriver.ChromeOptions()
    options.accept_insecure_certs = True  # The cluster's CA is not in the browser's store.
    options.set_capability("goog:loggingPrefs", {"browser": "SEVERE"})
    for argument in ("--headless", "--disable-gpu", "--disable-dev-shm-usage", "--no-first-run",
                     "--disable-background-networking", "--disable-component-update",
                     "--disable-sync", "--disable-quic", "--no-proxy-server",
                     "--window-size=1400,1000"):
        options.add_argument(argument)
    if os.geteuid() == 0:
        options.add_argument("--no-sandbox")
    browser = webdriver.Chrome(service=Service(shutil.which("chromedriver")), options=options)
    try:
        browser.get(url)
        yield browser
    finally:
        browser.quit()


@contextlib.contextmanager
def open_dashboard(address: str, token: str) -> Iterator[Any]:
    """Yields a WebDriver that has opened `address` and entered `token`, as a user would."""
    with open_page(f"https://{address}/") as browser:
        enter_token(browser, token)
        yield browser
