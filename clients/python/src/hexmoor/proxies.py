"""Chooses the proxy of each gateway from the environment."""

import urllib.request
from fnmatch import fnmatchcase

import httpx


def find_proxy(endpoint: httpx.URL) -> httpx.Proxy | None:
    """Return the proxy that applies to `endpoint`. Variables that do not apply to it are not parsed.

    A plain request uses none, because the proxy would receive its token.
    """
    proxy_urls = urllib.request.getproxies()
    if endpoint.scheme != "https" or _bypasses_proxy(endpoint, proxy_urls.get("no", "")):
        return None
    proxy_url = proxy_urls.get("https") or proxy_urls.get("all")
    if not proxy_url:
        return None
    try:
        return httpx.Proxy(proxy_url if "://" in proxy_url else f"http://{proxy_url}")
    except (httpx.InvalidURL, ValueError):
        # The library's message would contain the proxy's password.
        raise ValueError(f"HTTPS_PROXY or ALL_PROXY applies to endpoint={endpoint}, and is not a proxy URL") from None


def _bypasses_proxy(endpoint: httpx.URL, no_proxy: str) -> bool:
    """urllib knows only hosts and domains. httpx also accepts URLs as entries, and `*` among other entries."""
    names = (endpoint.host, endpoint.netloc.decode())
    urls = [f"{scheme}://{name}" for scheme in ("https", "all") for name in names]
    entries = [entry.strip().rstrip("/").replace("[", "[[]") for entry in no_proxy.lower().split(",")]
    patterns = [entry for entry in entries if entry == "*" or "://" in entry]
    return any(urllib.request.proxy_bypass(name) for name in names) or any(
        fnmatchcase(url, pattern) for url in urls for pattern in patterns
    )
