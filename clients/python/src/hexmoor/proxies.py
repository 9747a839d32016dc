"""Chooses the proxy of each gateway from the environment."""

import urllib.request

import httpx


def find_proxy(endpoint: httpx.URL) -> httpx.Proxy | None:
    """Return the proxy that applies to `endpoint`. Variables that do not apply to it are not parsed.

    A plain request uses none, because the proxy would receive its token.
    """
    names = (endpoint.host, endpoint.netloc.decode())
    if endpoint.scheme != "https" or any(urllib.request.proxy_bypass(name) for name in names):
        return None
    proxy_urls = urllib.request.getproxies()
    proxy_url = proxy_urls.get("https") or proxy_urls.get("all")
    if not proxy_url:
        return None
    try:
        return httpx.Proxy(proxy_url if "://" in proxy_url else f"http://{proxy_url}")
    except (httpx.InvalidURL, ValueError):
        # The library's message would contain the proxy's password.
        raise ValueError(f"HTTPS_PROXY or ALL_PROXY applies to endpoint={endpoint}, and is not a proxy URL") from None
