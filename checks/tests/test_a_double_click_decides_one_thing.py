"""In Chromium, no page takes a decision at first, since the click may be the second of two."""

import base64
import json
import shutil
import subprocess
from pathlib import Path

from selenium.webdriver import Chrome, ChromeOptions, ChromeService
from selenium.webdriver.common.action_chains import ActionChains


def test_a_double_click_decides_one_thing(program: Path, tmp_path: Path) -> None:
    larch = [str(program), "-C", str(tmp_path / "depot")]

    def run(*words: str) -> str:
        return subprocess.run([*larch, *words], capture_output=True, text=True).stdout.strip()

    subprocess.run([program, "init", tmp_path / "depot"], check=True, capture_output=True)
    run("branch", "rival")
    for key in "abc":
        run("put", key, "1")
        run("put", key, "2", "-b", "rival")
    run("merge", "rival")
    options = ChromeOptions()
    for flag in ("--headless", "--no-sandbox", "--no-proxy-server", "--window-size=1280,1600"):
        options.add_argument(flag)
    serve = [*larch, "serve", "--json", "--listen", "127.0.0.1:0", "--http", "127.0.0.1:0"]
    with (
        Chrome(options, ChromeService(shutil.which("chromedriver"))) as browser,
        subprocess.Popen(serve, stdout=subprocess.PIPE) as server,
    ):

        def click() -> None:
            ActionChains(browser).click(browser.find_element("css selector", "button[value='1']")).perform()

        try:
            url = next(it["url"] for it in map(json.loads, server.stdout or []) if it["event"] == "http")
            sign_in = {"Authorization": "Basic " + base64.b64encode(f":{run('token')}".encode()).decode()}
            browser.implicitly_wait(120)
            browser.execute_cdp_cmd("Network.enable", {})
            browser.execute_cdp_cmd("Network.setExtraHTTPHeaders", {"headers": sign_in})
            # The page's time stands still, so the second click comes at once however busy the machine is.
            browser.execute_cdp_cmd("Animation.enable", {})
            browser.execute_cdp_cmd("Animation.setPlaybackRate", {"playbackRate": 0})
            browser.get(f"{url}/conflicts")
            # As when a double click on Next has brought a list whose button lies under the pointer.
            click()
            assert browser.current_url == f"{url}/conflicts"
            assert len(run("conflicts", "--json").splitlines()) == 3
            browser.execute_script("document.getAnimations().forEach(it => it.finish())")
            click()
            assert "Resolved 1 conflict" in browser.find_element("css selector", ".notice").text
            after_the_first = browser.current_url
            click()
            assert browser.current_url == after_the_first
            browser.execute_script("document.getAnimations().forEach(it => it.finish())")
            click()
            browser.find_element("xpath", "//h2[starts-with(., '1 open conflict')]")
        finally:
            server.kill()
