package dev.convoy.system.upgrade;

class UpgradeFromFirstReleaseTest extends UpgradeWithStop {
  @Override
  Release getRelease() {
    return Release.FIRST;
  }
}
