package dev.convoy.system.upgrade;

/** The same upgrades from the first release, which skip two feature levels. */
class RollingUpgradeFromFirstReleaseTest extends RollingUpgradeTest {
  @Override
  Release getRelease() {
    return Release.FIRST;
  }
}
