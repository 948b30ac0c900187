"""The endpoints and keys, from the same sources as the command line's."""

import os
from dataclasses import dataclass, field
from typing import Any

from botocore.session import Session

from .errors import MobulaError


@dataclass(frozen=True)
class Settings:
    endpoints: list[str]
    access_key: str
    secret_key: str = field(repr=False)
    ca_bundle: str | None


def load_settings(endpoints: str, access_key: str, secret_key: str, ca_bundle: str) -> Settings:
    """Fill the empty arguments from the environment, and then from the AWS profile.

    Only local files are read: there is no default endpoint, and no remote source of keys.
    """
    endpoints = endpoints or _get_variable("MOBULA_ENDPOINTS", "AWS_ENDPOINT_URL_S3", "AWS_ENDPOINT_URL")
    ca_bundle = ca_bundle or _get_variable("AWS_CA_BUNDLE")
    if not access_key:
        access_key, secret_key = _get_variable("AWS_ACCESS_KEY_ID"), _get_variable("AWS_SECRET_ACCESS_KEY")
    if not endpoints or not access_key:
        session = Session()
        profile: dict[str, Any] = session.get_scoped_config()
        s3_settings = session.full_config.get("services", {}).get(profile.get("services"), {}).get("s3", {})
        endpoints = endpoints or s3_settings.get("endpoint_url") or profile.get("endpoint_url", "")
        ca_bundle = ca_bundle or profile.get("ca_bundle", "")
        if not access_key:
            access_key, secret_key = profile.get("aws_access_key_id", ""), profile.get("aws_secret_access_key", "")
    urls = [url.rstrip("/") for url in endpoints.replace(",", " ").split()]
    if not urls:
        raise MobulaError("no endpoint is configured: set MOBULA_ENDPOINTS or AWS_ENDPOINT_URL to a gateway's URL")
    for url in urls:
        if not url.startswith(("http://", "https://")) or url.count("/") > 2:
            raise MobulaError(f"endpoint {url!r} is not http://HOST[:PORT] or https://HOST[:PORT]")
    if not access_key or not secret_key:
        raise MobulaError("no key is configured: set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, or AWS_PROFILE")
    return Settings(urls, access_key, secret_key, ca_bundle or None)


def _get_variable(*names: str) -> str:
    return next(filter(None, (os.environ.get(name, "").strip() for name in names)), "")
