# dependency-4: `https_proxy` is ignored

Status: open

- **Found by** a model tester of the libraries' behaviour.
- **Kind:** broken promise. The store is unreachable, or its traffic bypasses the proxy. **Takes:** plain use.
- **Promise:** "Requests go through the proxy in `http_proxy` or `https_proxy`" (docs/object-store.md).
- **Steps:** give a node an `https://` endpoint and only `https_proxy`.
- **Expected:** the proxy gets the connections. **Got:** the endpoint got 16 and 21, the proxy 0. With `http_proxy`, the same HTTPS endpoint goes through the proxy.
- **Repeated:** 2 of 2; the control passed.
- **Cause (read):** the SDK's `ProxyEnvironmentVariableConfigProvider` selects the variable by the scheme of its proxy configuration, which defaults to `http`, not by the endpoint.
  `S3ObjectStore` sets no proxy configuration. https://github.com/aws/aws-sdk-java-v2/issues/3868 reports the same for the system properties.
- **Suggested fix** (not tested): select the variable by the endpoint's scheme and pass an explicit `ProxyConfiguration`, or document `http_proxy` alone.
- **Same mistake:** the STS client of `S3Credentials.WebIdentity`. By reading, a `no_proxy` entry becomes a regular expression, so `.example.com` and CIDR ranges do not mean what they mean to curl.
- **Test.** `system-tests/cases/objects/dependency_4_https_proxy_is_ignored.py`.
